// Any IES file is refused, or gives a profile that is finite, and within its peak.

#include "base/error.h"
#include "fuzz/fuzzer.h"
#include "import/ies_file.h"
#include "shading/lights/ies_profile.h"

namespace ferry::fuzz {
namespace {

// So that a refusal is a finding.
IesProfile profile_of(const TexelImage& image) noexcept { return {image, "the profile"}; }

void attempt(ByteView input) {
  const IesProfile profile =
      profile_of(decode_ies(ByteSource::of_memory(copy_of(input), "input.ies")));
  FERRY_ASSERT(std::isfinite(profile.mean()) && (profile.mean() > 0) == (profile.peak() > 0));
  for (const Vec3f direction : {Vec3f{0, 0, 1}, Vec3f{0, 0, -1}, Vec3f{0.6f, -0.0f, 0.8f}})
    FERRY_ASSERT(profile.candelas(direction) <= 2 * profile.peak());
}

std::vector<Bytes> seeds() {
  return {copy_of("IESNA:LM-63-2002\n[TEST] A beam\nTILT=NONE\n1 -1 2 4 1 1 2 0 0 0\n1 1 50\n"
                  "0 10 20 90\n0\n900 400 8 1\n"),
          copy_of("TILT=INCLUDE\r\n1 2 0 90 1 0.9\r\n1,1000,1,2,3,1,1,0,0,0,1,1,50\r\n"
                  "90,180\r\n90,180,270\r\n1,2,3,4,5,6\r\n")};
}

}  // namespace

const Target kTarget{attempt, seeds, mutate_number};

}  // namespace ferry::fuzz
