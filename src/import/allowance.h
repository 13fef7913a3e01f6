#pragma once

#include <set>
#include <string>
#include <string_view>

#include "import/unsupported.h"

namespace ferry {

// What `--allow` lets an import go without: whole kinds, and single controls, inputs or schemas by
// their names. A name has a colon or an inner capital, as `arnold:spread` and `BackPlateAPI` do, so
// a misspelt kind is never taken for one.
class Allowance {
 public:
  // Adds kinds and names with commas between them. "all" stands for every kind. Throws BadInput.
  void add(std::string_view list);

  // `name` is empty for a thing that only its kind can allow. A control is the same with or without
  // the prefixes that exporters add, such as `primvars:`.
  bool covers(Unsupported kind, std::string_view name) const;

 private:
  UnsupportedKinds kinds_;
  std::set<std::string> names_;
};

}  // namespace ferry
