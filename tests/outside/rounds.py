"""Files whose failed rows are sent again with `tallyrun submit --again`, while the command is killed at any moment."""
import asyncio, csv, itertools, signal, subprocess, time

PREFIX, ROWS = "again-", 4000  # more than one envelope holds
MUST_SEE = ["fault:submit killed", "rows that settled in a later round"]


async def send_files(net, lane, die_with_parent):
    pick = net.pick
    for number in itertools.count():
        if not net.running():
            return
        name = f"{PREFIX}{lane}-{number}"
        path = net.dir / f"{name}.csv"
        first = 6000 + 200 * lane + pick.randrange(16, 100)
        # Large payments back and forth, so that many fail at first and succeed later.
        rows = [(*pick.sample([first, first + 100], 2), pick.choice([1, 9 * 10**7, 15 * 10**7, 10**12]), at + 1 < ROWS and pick.random() < .1) for at in range(ROWS)]
        path.write_text("kind,from,to,asset,quantity,cash,reference,linked\n" + "".join(f"transfer,{a},{b},id:0,{amount},,{name}/{at},{'true' * linked}\n" for at, (a, b, amount, linked) in enumerate(rows)))
        net.note("file in rounds", name=name, rows=rows)
        for words in [], ["--again"], ["--again"]:
            await finish(net, name, path, words, die_with_parent)


async def finish(net, name, path, words, die_with_parent):
    pick = net.pick
    while time.time() < net.began + net.seconds + 90:
        process = await asyncio.create_subprocess_exec(net.binary, "submit", path, *words, "--timeout", pick.choice(["1s", "4s", "20s"]), "--validator", str(net.anyone().id), "--reader", net.reader,
                                                       stdout=subprocess.DEVNULL, stderr=open(path.with_suffix(".log"), "a"), preexec_fn=die_with_parent)
        try:
            await asyncio.wait_for(process.wait(), pick.choice([.05, .15, .4, 1, 3, 30]) * pick.uniform(.5, 1) if net.running() else 40)
        except asyncio.TimeoutError:
            if process.returncode is None:
                process.send_signal(pick.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGINT]))
                net.note("fault", what="submit killed")
        if await process.wait() in (0, 3):
            told = [[it["reference"], it["result"], it["height"], it["index"]] for it in csv.DictReader(open(path.with_suffix(".results.csv")))]
            return net.note("round", name=name, results=told)
        await asyncio.sleep(pick.choice([0, .2, .2, 14 * (pick.random() < .1)]))


def judge(files, rounds, paid, flag, seen):
    """`paid` has, by its reference, each time that a row is on the chain."""
    for file in files:
        told = [it["results"] for it in rounds if it["name"] == file["name"]]
        tries = [paid.get(f"{file['name']}/{at}", []) for at in range(ROWS)]
        for (a, b, amount, linked), each in zip(file["rows"], tries):
            if any(result[1] == "settled" for _, result in each[:-1]):
                flag("P1 a row was sent again after it had settled", {}, places=[result for _, result in each])
            if any([bool(row[0]), *row[1:5]] != [linked, a, b, 0, amount] for row, _ in each):
                flag("P1 a row was sent again as something else", {}, places=[result for _, result in each])
            seen["rows that settled in a later round"] += len(each) > 1 and each[-1][1][1] == "settled"
        if len(told) < 3:
            flag("a file was never finished", file)
        elif told[-1] != [each and each[-1][1] for each in tries]:
            flag("P7 a file's results are not the chain's", file)
