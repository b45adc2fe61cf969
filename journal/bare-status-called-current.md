# A waiting node called its bare status current

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: replaced

**Found by** a tester (a model that wrote none of the code). A node that waited beside 0.5.0 answered `/v1/status?current=true` with 200 and height 0.

**Cause.** The small server of a node without a seat or a release ignored the query. **Fix.** It answers 503. **Cost.** None.

**Test.** `a_wiped_node_starts_without_the_flag`, in `lab/switching/mishaps.py`.
