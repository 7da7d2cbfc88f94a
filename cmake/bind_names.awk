# For tickrec-link: binds the names of a server's libraries and modules as the dynamic loader would,
# though they all go into one link. The input has these lines for each file, in the link's order:
#   file NUMBER IS_NEEDED SCOPE...  The program is 0. SCOPE is the files that its names are sought in.
#   export NAME KIND                KIND has "unique", and "bound" if the file looks in itself first.
#   hide NAME                       The program has it, and does not export it.
#   symbol NAME TYPE                Of the file's joined object, with nm's letter.
# A line of "also NUMBER SCOPE..." says that another module needs that file, and has this scope.
# Lines of "relocate NUMBER" give the order in which the loader looks up the files' names.
# It writes lists for objcopy into the folder `to`: NUMBER.weak, NUMBER.local and NUMBER.renamed
# for each object, and NUMBER.restored for the linked whole.

function defines(file, name) { return (file, name) in type && type[file, name] !~ /[Uvw]/ }

function offers(file, name) { return (file, name) in kind && (file == 0 || defines(file, name)) }

# The first file in a scope that has the name, or -1 if it is none of the server's. Either of two
# modules may be the one that loads a library, so both use that library's definition.
function first_in(list, name,    listed, count, place, first) {
  first = -1
  count = split(list, listed, " ")
  for (place = 1; place <= count; ++place) {
    if (!offers(listed[place], name)) continue
    if (listed[place] in other_scopes || index(scope[0] " ", " " listed[place] " ")) return listed[place]
    if (first < 0) first = listed[place]
  }
  return first
}

function found_by(file, name,    found, number, other) {
  if (defines(file, name) && (!offers(file, name) || kind[file, name] ~ /bound/)) return file
  found = first_in(scope[file], name)
  for (number = 1; file in other_scopes && number <= other_scopes[file]; ++number) {
    other = first_in(scope[file, number], name)
    if (found >= 0 && other >= 0 && other != found) {
      print "tickrec-link: a library calls " name ", which two of its modules define" >"/dev/stderr"
      exit 2
    }
    if (found < 0) found = other
  }
  return found
}

function words_from(first,    place, words) {
  for (place = first; place <= NF; ++place) words = words " " $place
  return words
}

function is_unique(file, name) { return offers(file, name) && kind[file, name] ~ /unique/ }

# One definition keeps the name, for the program and the system's libraries to find.
function keeps(file, name) { return name in keeper && keeper[name] == file }

function put(file, list, text) {
  if (file != open_file) {
    for (path in is_open) close(path)
    split("", is_open)
  }
  open_file = file
  is_open[path = to "/" file "." list]
  print text >>path
}

$1 == "file" {
  files[++file_count] = file = $2
  is_needed[file] = $3
  scope[file] = words_from(4)
}
$1 == "also" { scope[$2, ++other_scopes[$2]] = words_from(3) }
$1 == "relocate" && !($2 in turn) { turn[$2] = ++turns }
$1 == "export" { kind[file, $2] = $3 }
$1 == "hide" || $1 == "export" && file == 0 { keeper[$2] = 0 }
$1 == "symbol" && $2 !~ /^tickrec_/ {
  type[file, $2] = $3
  names[file, ++name_count[file]] = $2
  if ($2 ~ /^__wrap_/) delete kind[file, $2]
  if (offers(file, $2) && (is_needed[file] || $3 == "u") && !($2 in keeper)) keeper[$2] = file
}

END {
  for (key in names) {
    split(key, parts, SUBSEP)
    name = names[key]
    owner[key] = found_by(parts[1], name)
    # All get the unique symbol that was found first.
    if (is_unique(owner[key], name) && (!(name in unique) || turn[parts[1]] < unique_turn[name])) {
      unique[name] = owner[key]
      unique_turn[name] = turn[parts[1]]
    }
  }
  for (key in names) {
    split(key, parts, SUBSEP)
    if (is_unique(owner[key], names[key])) owner[key] = unique[names[key]]
    owner_of[parts[1], names[key]] = owner[key]
  }
  for (key in names) {
    split(key, parts, SUBSEP)
    name = names[key]
    # A definition that has given way in its own file's scope is gone.
    for (steps = file_count; steps > 0 && (owner[key], name) in owner_of; --steps)
      owner[key] = owner_of[owner[key], name]
    if (owner[key] != parts[1]) is_used_by_another[owner[key], name]
  }
  for (number = 1; number <= file_count; ++number) {
    file = files[number]
    for (place = 1; place <= name_count[file]; ++place) {
      name = names[file, place]
      other = owner[file, place]
      if (other < 0) continue
      if (defines(file, name) && (other != file || type[file, name] == "u")) put(file, "weak", name)
      if (keeps(other, name)) continue
      if ((other, name) in is_used_by_another) {
        put(file, "renamed", name " " name ".tickrec_" other)
        if (other == file) put(file, "restored", name ".tickrec_" other " " name)
      } else {
        put(file, "local", name)
      }
    }
  }
}
