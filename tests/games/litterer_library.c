// Built as Debian builds Lua: with a stack protector, <ctype.h>'s tables and longjmp for errors.
#include <ctype.h>
#include <setjmp.h>

__attribute__((noinline)) static int count_or_jump(const char* text, jmp_buf on_digit) {
  int count = 0;
  for (; *text != '\0'; ++text) {
    const unsigned char next = *text;
    if (isdigit(next)) longjmp(on_digit, 1);
    count += isalpha(next) && tolower(next) == next && toupper(next) != next;
  }
  return count;
}

// Of the lower-case letters, or -1 if there is a digit.
int count_letters(const char* text) {
  jmp_buf on_digit;
  if (setjmp(on_digit) != 0) return -1;
  return count_or_jump(text, on_digit);
}
