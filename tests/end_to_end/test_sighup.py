"""Log rotation, certificate hooks and closed terminals send SIGHUP to a process group."""

import asyncio
import signal

import psutil


async def test_every_process_and_worker_continues_after_sighup(cluster):
    names = [name for name in cluster.urls if not name.startswith("emulator")]
    processes = {process for process in psutil.Process().children(recursive=True) if process.name() in names}
    workers = {child for process in processes for child in process.children()}
    assert workers
    for name in names:
        cluster.signal_process(name, signal.SIGHUP)
    await asyncio.sleep(1)
    assert await cluster.describe_unexpected_exits() == []
    assert all(worker.is_running() and worker.status() != psutil.STATUS_ZOMBIE for worker in workers)
