#pragma once

#include <mutex>
#include <string>
#include <vector>

#include "import/place_tally.h"
#include "import/unsupported.h"

namespace ferry {

// What an import has to say of a file. It is safe to share between threads.
class Warnings {
 public:
  static constexpr size_t kMaxWarnings = 200;

  // The `muted` texts are never recorded.
  explicit Warnings(std::vector<std::string> muted = {}) : texts_(std::move(muted)) {}

  // For what leaves the picture as the file asks. Records "place: text", unless this text has been
  // recorded already, at any place.
  void warn(const std::string& place, const std::string& text);
  // For what would make the picture differ. Call it for every place, with a text that says what is
  // asked for and what is drawn instead, and carry on with that. Call it before the importer
  // returns, and not from a deferred read, which a push may skip or leave to another reader.
  void unsupported(Unsupported kind, const std::string& place, const std::string& text);

  // Throws BadInput, which starts with `file`, if a kind was met that is not `allowed`. The message
  // lists those kinds and their places, and gives the option with which to go on.
  void require_allowed(const UnsupportedKinds& allowed, const std::string& file) const;
  // Each kind that was met, with the count of its places: "missing-files=2,motion=31".
  std::string unsupported_counts() const;
  // Returns the warnings in the order in which they first came, and then what is unsupported. If
  // there were too many warnings, a message says so.
  std::vector<std::string> messages() const;

 private:
  mutable std::mutex mutex_;
  std::vector<std::string> texts_;
  std::vector<std::string> messages_;
  bool overflowed_ = false;
  std::array<PlaceTally, kUnsupportedNames.size()> unsupported_;
};

}  // namespace ferry
