/* A game's schema: constant tables that name the parts of its world. Tools read them from the
 * library's file without running it. C++ games get them from TICKREC_DESCRIBE in describe.hpp.
 */
#ifndef TICKREC_SCHEMA_H
#define TICKREC_SCHEMA_H

#include <stddef.h>
#include <stdint.h>

enum tickrec_type_kind {
  TICKREC_TYPE_OPAQUE = 0, /* Not described: only its size is known. */
  TICKREC_TYPE_BOOL = 1,
  TICKREC_TYPE_INT = 2,
  TICKREC_TYPE_UINT = 3,
  TICKREC_TYPE_FLOAT = 4,
  TICKREC_TYPE_ENUM = 5,    /* `element` is its integer type, and `members` its named values. */
  TICKREC_TYPE_TEXT = 6,    /* An array of char. */
  TICKREC_TYPE_POINTER = 7, /* To what it does not own: an `element`, if that is given. */
  TICKREC_TYPE_STRUCT = 8,  /* Has `members`. */
  TICKREC_TYPE_ARRAY = 9,   /* As many of `element` as fit in `size`. */
  TICKREC_TYPE_OWNER = 10,  /* Null, or the one pointer that owns an `element`. */
  TICKREC_TYPE_SPAN = 11,   /* A pointer to `element`s, then their count as a size_t. */

  /* Containers of `element`, laid out as in libstdc++. */
  TICKREC_TYPE_STRING = 12,
  TICKREC_TYPE_VECTOR = 13,
  TICKREC_TYPE_OPTIONAL = 14,
  TICKREC_TYPE_DEQUE = 15,
  TICKREC_TYPE_TREE = 16,      /* std::map and std::set */
  TICKREC_TYPE_HASH_TABLE = 17 /* std::unordered_map and std::unordered_set */
};

typedef struct tickrec_member {
  const char* name;
  int64_t value;                   /* A field's offset, or an enumerator's value. */
  const struct tickrec_type* type; /* NULL for an enumerator. */
} tickrec_member;

typedef struct tickrec_type {
  uint32_t kind;
  uint32_t alignment;
  uint64_t size;
  const char* name; /* Of a struct or an enum. */
  const struct tickrec_type* element;
  const tickrec_member* members;
  uint64_t member_count;
  /* Optional. Gives `count` zeroed values their defaults, for the fields that a patch adds. */
  void (*construct)(void* first, size_t count);
} tickrec_type;

#endif
