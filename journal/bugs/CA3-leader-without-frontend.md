# CA3: a leader that reached no frontend kept leading

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** With two frontends killed and the leader cut off from the third, 31 of 33 new pairs stayed refused, although both followers reached that frontend.
- **Cause.** Reports reach a replica only from frontends, and no reason to resign considered them.
- **Fix.** `HeartbeatReply` has the new field `has_frontend_contact`. A leader without contact resigns once a follower that can lead has had it for 1 s.
  After a resignation, replicas without contact stand 300 ms later. If no replica has contact, the leader stays.
- **Rejected.** Making the contact part of `is_ready_to_lead`: without frontends, a leader with a failed worker would have no successor, and a starting
  frontend that connects to a follower first would cause an election.
- **Cost.** The election starts about 1.4 s after the cut. While no replica has contact, one that follows a resignation starts 300 ms later.
- **Later.** [DF5](DF5-frontend-without-nodes-keeps-leader.md) covers a leader whose only frontend reaches no node.
- **Tests.** `tests/consensus/test_frontend_contact.py`, `tests/end_to_end/test_leader_without_frontend.py`.
