# A reset by root left a folder that the service could not open

Date: 2027-01-07 · Kind: bug · Crate: store · Status: stands

**Found by** a tester (a model that wrote none of the code), by reading. The test below then showed it.

**Cause.** `reset` labels a folder of an earlier release as it locks it, and the node opened that label for writing.

**Fix.** A label that is there is not opened. It is never written.

**Test.** `a_data_folder_opens_though_its_label_is_another_users`.

**Cost.** None.
