#include "render/exr.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>

#include "base/error.h"
#include "base/hash.h"
#include "render/image_difference.h"
#include "render/image_output.h"
#include "support/temporary_folder.h"

namespace ferry {
namespace {

// Arbitrary bits: NaNs, infinities and denormals among them.
Image cropped_noise() {
  Image image{.width = 300, .height = 200, .window = {17, 5, 118, 76}};
  for (const char* name : {"R", "G", "normal.X", "samples"}) {
    for (uint64_t i = 0; i < image.window.area(); ++i) {
      const auto bits = static_cast<uint32_t>(hash_of(hash_text(name), i));
      image.channels[name].push_back(std::bit_cast<float>(bits));
    }
  }
  image.attributes = {{"ferry.samples", 64}, {"ferry.camera", "{}"}};
  return image;
}

TEST(Exr, KeepsEveryBitTheWindowsAndTheAttributes) {
  const testing::TemporaryFolder folder;
  const Image image = cropped_noise();
  write_image(image, folder / "a.exr");
  const Image again = read_exr(folder / "a.exr");
  EXPECT_THAT(describe_differences(image, again), ::testing::IsEmpty());
  EXPECT_THAT(again.attributes, ::testing::IsSupersetOf(image.attributes));
}

TEST(Exr, ADiskThatIsOneByteTooSmallIsAnErrorAndKeepsTheOldFile) {
  const testing::TemporaryFolder folder;
  const Image old{.width = 1, .height = 1, .window = {0, 0, 1, 1}, .channels = {{"R", {2}}}};
  write_image(old, folder / "a.exr");

  rlimit usual{};
  getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit tight{encode_exr(cropped_noise()).size() - 1, usual.rlim_max};
  std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &tight);
  EXPECT_THROW(write_image(cropped_noise(), folder / "a.exr"), Failure);
  setrlimit(RLIMIT_FSIZE, &usual);

  EXPECT_EQ(read_exr(folder / "a.exr").channels, old.channels);
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(folder.path()), {}), 1);
}

}  // namespace
}  // namespace ferry
