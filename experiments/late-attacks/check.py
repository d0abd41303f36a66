"""A second judge of P1 and P7 for records of the check from outside: check.py RECORD... It shares no rule's code with the first."""
import collections, json, sys


def faults(record):
    chain, told, expired = collections.defaultdict(set), collections.defaultdict(set), set()
    for it in record:
        for block in it.get("blocks", ()) if it["k"] == "answer" else ():
            for id, first, *_ in block.get("results", ()):
                chain[id].add((block["h"], first))
        if it["k"] == "answer" and it["a"] in ("receipt", "certified") and "id" in it:
            told[it["id"]].add((it["h"], it["first"]))
        if it.get("a") == "expired" or it.get("verdict") == "Expired":
            expired.add(it["id"])
    places = collections.Counter(place for own in chain.values() for place in own)
    found = dict(
        twice=sum(len(own) > 1 for own in chain.values()),
        shared_place=sum(count > 1 for count in places.values()),
        lost_or_moved=sum(own != chain.get(id) for id, own in told.items()),
        expired_but_ran=len(expired & chain.keys()))
    return len(told), found


status = 0
for path in sys.argv[1:]:
    record = [json.loads(line) for line in open(path)]
    confirmed, found = faults(record)
    true = next(it for it in record if it.get("a") == "certified" and "id" in it)
    planted = faults([*record, true | dict(h=true["h"] + 1), true | dict(a="expired")])[1]
    catches = all(planted[name] > found[name] for name in ("lost_or_moved", "expired_but_ran"))
    print(path, f"{confirmed} envelopes confirmed", found, "planted faults", "caught" if catches else "MISSED")
    status |= any(found.values()) or not catches
sys.exit(status)
