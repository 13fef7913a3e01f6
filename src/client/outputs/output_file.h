#pragma once

#include "client/outputs/hallmark.h"

namespace ferry {

// One file of a sequence, and the rule of who may write it, which is the same in a folder and in a
// bucket. A file that the writer may not replace is a ForbiddenFile. Any other that a later
// sequence wrote is left alone. The calls block.
class OutputFile {
 public:
  using Make = std::function<void(const std::filesystem::path& draft)>;

  OutputFile(OutputPlace& place, Outputs::Target target)
      : place_(place), target_(std::move(target)) {}

  enum class State { kDue, kUnchanged, kLater };

  const Outputs::Target& target() const { return target_; }
  // Throws BadInput if the file could not be written now. It changes nothing.
  void inspect() const;
  // Unless the file is due, no earlier sequence will replace it from now on.
  State look() const;
  // `make` writes the whole image, with a blank hallmark if it is an EXR. `confirm` is called just
  // before the file appears, and throws if it no longer should.
  void write(const Make& make, const std::function<void()>& confirm) const;

 private:
  bool is_later(const Hallmark& hallmark) const;
  bool may_replace(const Hallmark& hallmark) const;
  [[noreturn]] void forbid() const;
  void copy_present_file(const std::filesystem::path& draft) const;

  OutputPlace& place_;
  const Outputs::Target target_;
};

}  // namespace ferry
