# The page replaced an unseen edit, and lost or hid other things
Kind: wrong answers. State: fixed.

**Found by** a model tester of the web page.

| How it showed | Cause | Fix |
|---|---|---|
| `a` on a row out of sight replaced another's edit | A poll counted as the user having seen the value | It counts once the box is on the screen, and under nothing else |
| The bin had marks of two days under one date | Sections took the list to be newest first, and the bin is in the order of release | A gap counts either way, and a row of another day has its own date |
| `m` dropped a running comparison | A move to another stretch ends the visit, which the upload went by | It goes by the mark. From any other view, a message has the verdict |
| A comparison opened at an unrelated step | The mark did not hold the first difference | It opens at the marked step, and says why |
| A search with no answer showed the last one's rows | Nothing showed the wait | After 0.3 s it says "Searching…" |
| A typed ticket was gone once its edit failed | Every failure put the old value back | With no answer it stays in its box, and Enter sends it again. A refusal quotes it |
| Two words with a wide space found nothing | The gateway split at ASCII spaces | It splits at all of Unicode's |
| Six digits of an id found nothing | The gateway wants eight, since a search can release marks | The page asks again by `id`, if the word found nothing |
| A released mark gave "No mark matches" | | A link to the bin, and "Restore" on its rows |
| Tags and columns were cut off | Rows had one line | They wrap |
| "Show 1 new mark" lost the focus | Each poll made the button anew | It stays |

The first fix of the first row asked which element was at the box's centre. A row that has just been scrolled to is not yet drawn, so the user's next edit was refused too.

**Test.** `tests/e2e/web/test_web_list.py` and `test_web_comparisons.py`, in Chromium. They were seen to fail without the fixes.
