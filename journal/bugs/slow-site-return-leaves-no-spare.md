# A site whose edges returned one by one stayed unprotected

- **Found by** a developer (a model), who fed the planner the order in which Atlanta's 76 edges had returned on real processes. With live VBR, all of its 31,055 pairs
  were still unprotected 2.5 minutes later.
- **Cause.** While a few edges relay every lane, the spare for one of them fits no standby, and each shortage added standbys, up to a quarter of the site. Their number never fell.
  The main standby feeds each of them with a lane's rate, and could not feed 18.
- **Fix.** A shortage at a main standby that is filled by those feeds, while no other standby is short, lowers their number in proportion. Atlanta then had 9 or 10, and no unprotected pair, after one or two full plans.
- **Remains.** The site keeps more standbys than the 4 that it needs. In a site of 48 edges, three of six cases still left up to 1% of the pairs unprotected. Before, three left 95%, and one 1%.
- **Test.** `test_site_whose_edges_return_slowly_keeps_no_more_standbys_than_the_main_one_can_feed` in `tests/planning/test_relay_work.py`.
