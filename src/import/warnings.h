#pragma once

#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "import/allowance.h"
#include "import/place_tally.h"

namespace ferry {

// What an import has to say of a file. It is safe to share between threads.
class Warnings {
 public:
  static constexpr size_t kMaxWarnings = 200;
  static constexpr size_t kMaxNamesOffered = 40;  // For each kind.

  // The `muted` texts are never recorded.
  explicit Warnings(std::vector<std::string> muted = {}) : texts_(std::move(muted)) {}

  // For what leaves the picture as the file asks. Records "place: text", unless this text has been
  // recorded already, at any place.
  void warn(const std::string& place, const std::string& text);
  // For what would make the picture differ. Call it for every place, with a text that says what is
  // asked for and what is drawn instead, and carry on with that. Call it before the importer
  // returns, and not from a deferred read, which a push may skip or leave to another reader.
  // `name` is that of the one control, input or schema that is at fault, if there is one.
  void unsupported(Unsupported kind, const std::string& place, const std::string& text,
                   const std::string& name = "");

  // Applies to what is reported from now on. Until then nothing is allowed.
  void allow(Allowance allowed);
  bool allows(Unsupported kind, const std::string& name) const;
  // Throws BadInput, which starts with `file`, if something was met that is not allowed. The
  // message lists those things, and gives the narrowest option and the widest with which to go on.
  void require_allowed(const std::string& file) const;
  // Each kind that was met, with the count of its places: "missing-files=2,motion=31".
  std::string unsupported_counts() const;
  // Returns the warnings in the order in which they first came, and then what is unsupported. If
  // there were too many warnings, a message says so.
  std::vector<std::string> messages() const;

 private:
  struct OfKind {
    PlaceTally met;
    PlaceTally refused;
    std::set<std::string> names;
    bool needs_whole_kind = false;  // Something has no name, or there are too many names.
  };

  mutable std::mutex mutex_;
  std::vector<std::string> texts_;
  std::vector<std::string> messages_;
  bool overflowed_ = false;
  Allowance allowed_;
  std::array<OfKind, kUnsupportedNames.size()> unsupported_;
};

}  // namespace ferry
