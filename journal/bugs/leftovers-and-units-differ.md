# A harmless patch differs by a union's leftovers, a copied struct or a new unit
Kind: verdict. State: open.

**Found by** a model that read the code, the manual or the journal. Another wrote its test.

**How it showed.** "Differs" for clearing a union before setting a member, for reshaping a struct that is kept in an array of numbers, and for turning `Degrees` into `Radians`.

**Cause.** Nothing says which member of a union is in use, or that numbers are a struct's bytes. A new type of the same shape looks like a new name.

**Fix.** None was tried. The first two are stored values that the game can read, [like these](unmeant-differences.md). The third could be refused, at the price of every renamed type.

**Test.** Expected to fail, in `tests/e2e/patch/test_open_verdicts.py`: `test_what_a_unions_other_member_left_behind_is_no_difference`, `test_nor_is_a_struct_that_is_kept_in_an_array_of_numbers`, `test_nor_is_a_field_that_gets_another_type_of_the_same_shape`.
