# Which exceptions stop a node

**Problem.** A review found that the core ran under `except Exception` on four HTTP paths, so a bug in it left a node running with half-updated
links. Several tasks had no owner, and an error in a worker's event only closed that worker's pipe.

| option | result |
| --- | --- |
| Exit on every unexpected exception | Not built: any bug in a parser would let one client stop a node, and then the next one. |
| A guard around each call into the core | Not built: viewers and publishers reach it through dozens of calls and callbacks, and the steady path has no time for a wrapper. |
| **Examine the traceback where the exception is caught** | Chosen. It costs nothing until an error occurs, and covers calls that are added later. |

A callback from the core that raises has also interrupted it, so that stops the node too. `runtime/tasks.py` has the table.

`tests/virtual_time/test_extreme_requests.py` sends the limits of each integer in requests and records to the real core. None raises there.
