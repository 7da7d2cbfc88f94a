# In a check, a pointer to a wide text is unequal to that text
Kind: verdict. State: fixed.

**Found by** a model tester.

**How it showed.** `expect(w.state ~= "dead")` passes though `state` is a `const wchar_t*` to `L"dead"`. With a `std::wstring` it fails, as it should.

**Cause.** Only a plain `char` is known as a character. A `wchar_t`, `char16_t` or `char32_t` is read as an integer, so such a pointer is shown as an address.

**Fix.** None was tried, for lack of time. The types would have to say that they are wide characters, and `Value::is_text` and `Value::scalar` decode what such a pointer leads to.

**Cost.** None.

**Ended by** [typed values](../typed-values-in-checks.md). Beside a text, such a pointer or array is read as one.

**Test.** `tests/e2e/checks/test_check_values.py::test_a_pointer_to_a_wide_text_is_not_unequal_to_that_text`, and `test_check_types.py`.
