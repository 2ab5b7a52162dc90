"""The files of a run directory. All times are Unix times in seconds.

    run.json                RunManifest, with the version of all these formats
    faults.json             the AppliedFault list
    scenario/               the scenario's CSV files
    events/PROCESS.jsonl    the event log of each node and planner
    load/WORKER.*           published frames, received frames, publisher connections and viewer requests
    links/EMULATOR.bin      the bytes that each overlay link carried
    lag/PROCESS.bin         the scheduling lag of each load worker and emulator

File names are unique across machines, so the directories of a distributed run are merged by copying.
"""
