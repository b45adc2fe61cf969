# Takes the manual's four validators to ten and then to five, in the largest steps.
seated=(alice/alice bob/bob carol/carol dave/dave)    # by seat
enact() {
  local keys=("${seated[@]}")
  lattice propose --key ${keys[0]}.key "$@"
  id=$(lattice pending --json | cut -d '"' -f 4)
  for key in "${keys[@]:1}"; do lattice approve $id --key $key.key; done
  lattice pending --wait
}

join() {
  mkdir seat$1 && cp genesis.json seat$1/
  lattice keygen seat$1/node --address 127.0.0.1:760$1
  (cd seat$1 && exec lattice node --key node.key --join \
    --listen 127.0.0.1:760$1 --api 127.0.0.1:770$1 2> log) &
}

for step in "4 5" "6 7 8" "9"; do
  changes=()
  for seat in $step; do join $seat; changes+=(--add-seat $seat=seat$seat/node.pub); done
  enact "${changes[@]}"
  for seat in $step; do seated[seat]=seat$seat/node; done
done

lattice status --node 127.0.0.1:7709 --wait 1m || true
lattice submit --key producer/shard0.key --slot 10 --node 127.0.0.1:7709 --json > among-ten.json

for step in "2 3 4" "1 8"; do
  changes=()
  for seat in $step; do unset "seated[seat]"; changes+=(--vacate-seat $seat); done
  enact "${changes[@]}"
done

lattice submit --key producer/shard0.key --slot 11 --json > among-five.json

until lattice status --node 127.0.0.1:7703 | grep "safe to stop this node"; do sleep 1; done

for file in verdict among-ten among-five; do lattice verify $file.json; done
lattice verify 0/1 --node 127.0.0.1:7709
lattice status --node 127.0.0.1:7709 || true
