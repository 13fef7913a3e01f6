#pragma once

#include "client/outputs/output_place.h"
#include "protocol/outputs.h"

namespace ferry {

inline constexpr const char* kHallmarkAttribute = "ferry:hallmark";

// A hallmark shows that a file is one very image: it has the image's recipe, and a hash of the
// file. So a file that was cut short, damaged or painted over is not taken for the image. It also
// says which artist's sequence wrote the file, and at which rank. That part holds only at the path
// for which it was made, so a copy elsewhere is nobody's. Release 0.3.0 wrote no such part.
//
// An EXR has the hallmark as an attribute, and is hashed with zeros in the place of the hash. Every
// file has it as its label too.
class Hallmark {
 public:
  // The attribute with which an EXR is written, and which `seal` then completes.
  static std::string blank(const Outputs::Target& target);
  // Returns the file's label.
  static std::string seal(File& file, const Outputs::Target& target);

  // That of the file that was found at the path. It may be empty.
  Hallmark(const OutputPlace::Found& file, const std::string& path);

  // It reads the whole file, unless the recipe is another.
  bool shows(const BlobId& recipe) const;
  bool can_be_sealed_again() const;
  std::optional<WriterRank> rank() const;
  bool is_of(const std::string& artist) const;

 private:
  const OutputPlace::Found& file_;
  const std::string& path_;
  std::string text_;
  std::optional<uint64_t> offset_;  // Of the text, if it is within the file.
};

}  // namespace ferry
