#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/hash.h"
#include "base/units.h"
#include "protocol/sequence.pb.h"
#include "shading/shot/shot.h"

namespace ferry {

inline constexpr const char* kNoOutputs =
    "this farm writes no files; its operator can name a folder or a bucket with --outputs";

// A coordinator holds no more than this of one image, to make a PNG or to denoise it.
inline constexpr uint64_t kMostBytesToFinish = 512 * kMegabyte;
uint64_t bytes_to_finish(const Shot& shot, const std::optional<pb::Denoising>& denoising);
// Nothing unless the order asks for its frames to be denoised.
std::optional<pb::Denoising> denoising_of(const pb::SequenceOrder& order);

// Returns the order's frames. Throws BadInput unless its pattern gives each of them an image's
// name of its own, which is relative, and has no "..".
std::vector<int> check_sequence_order(const pb::SequenceOrder& order);
// The path of that frame's file, with no "." or empty part. The order must have been checked.
std::string output_path(const pb::SequenceOrder& order, int frame);

// The folder or bucket in which a farm puts finished frames. Every method is called on the
// coordinator's loop, and calls `done` there once. That may take as long as the outputs hang.
class Outputs {
 public:
  struct Target {
    std::string path;
    BlobId recipe;  // A hash of all that the file's pixels depend on.
    std::optional<pb::Denoising> denoising;
    std::string bare_shot;  // It says whether a deep file goes beside this one.
  };
  struct Answer {
    bool is_there = false;  // The file is that very image, whole, and on the disk.
    std::string trouble;    // For people. It is empty if the outputs answered as they should.
  };
  using Done = std::function<void(Answer)>;

  virtual ~Outputs() = default;

  virtual const std::string& location() const = 0;
  // Whether it can denoise without any worker.
  virtual bool can_denoise() const = 0;
  // The trouble is a link, a folder or a file that is in the way of one of the order's paths.
  // Outputs that are full or away have none.
  virtual void inspect(pb::SequenceOrder order, Done done) = 0;
  virtual void look_for(Target target, Done done) = 0;
  // Makes one attempt to write the image of a job that is done. The file is replaced whole or not
  // at all, and only if this coordinator still leads and has the job.
  virtual void write(uint32_t job, Target target, Done done) = 0;
};

}  // namespace ferry
