# AD14: the preview of `apply` omitted the saving from leases that fall

**Finder.** An independent tester (a model).

**Symptom.** Adding sizes to a mesh previewed a rise from 15.11 to 24.39, and the bill settled at 15.4. A lower commitment previewed no saving, which [AD2](AD2-apply-changes-leases.md) already fixed.

**Cause.** The estimate ran for 65 s, and a lease falls after 120 s.

**Fix.** While a lease above its commitment has no running term, the estimate ends the hold times and runs another full plan, until that saves under 0.2%. It does so with and without the change.
Running the 120 s instead would take four further full plans for each fall. With sizes of 500 Mbit/s on curlew-24, the preview was 1,825, and is now within 5% of the 805 at which the bill settles.

**Cost.** With such leases, a preview takes at least one full plan more, and at most nine.

**Test.** `tests/controller/test_lease_preview.py`.
