#include "render/image/exr.h"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>

#include "base/error.h"
#include "base/hash.h"
#include "render/image/exr_reader.h"
#include "render/image/exr_tiles.h"
#include "render/image/image_difference.h"
#include "render/image/image_output.h"
#include "support/temporary_folder.h"

namespace ferry {
namespace {

// Arbitrary bits: NaNs, infinities and denormals among them.
Image read_exr(const std::filesystem::path& path) {
  ExrReader reader(path);
  Image image = reader.header();
  image.allocate();
  reader.read(image);
  return image;
}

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

// Half of it is random and is stored as it is, and the other half is compressed.
Image half_noise() {
  Image image = cropped_noise();
  image.channels["a layer whose name is longer than most.R"] = image.channels["R"];
  for (auto& [name, values] : image.channels) {
    for (size_t i = values.size() / 2; i < values.size(); ++i) values[i] = static_cast<float>(i);
  }
  return image;
}

TEST(Exr, PartsThatAreWrittenAFewAtATimeHaveTheSamePixels) {
  const testing::TemporaryFolder folder;
  Image image{.width = 300, .height = 300, .window = {0, 0, 300, 300}};
  for (const std::string layer : {"", "a.", "b.", "c."}) {
    for (const char* channel : {"R", "G", "B"}) {
      for (uint64_t i = 0; i < image.window.area(); ++i)
        image.channels[layer + channel].push_back(
            static_cast<float>(hash_of(hash_text(layer + channel), i) % 99));
    }
  }
  image.exr.parts = true;
  for (const ExrCompression compression : {ExrCompression::kZip, ExrCompression::kDwab}) {
    image.exr.compression = compression;
    Image header = image.blank({});
    header.window = image.window;
    int passes = 0;
    const auto fill = [&](Image& band) {
      passes += band.window.y0 == 0 ? 1 : 0;
      paste(image, band);
    };
    write_exr(image, folder.path() / "whole.exr");
    write_exr_in_bands(header, 32, folder.path() / "few.exr", fill,
                       2 * least_exr_writing_bytes(header));
    EXPECT_EQ(passes, 2);
    EXPECT_TRUE(read_exr(folder.path() / "few.exr").channels ==
                read_exr(folder.path() / "whole.exr").channels);
  }
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(folder.path()), {}), 2);
}

TEST(TiledExr, OpenExrReadsEveryBitOfTilesThatCameInAnyOrder) {
  const testing::TemporaryFolder folder;
  const Image image = half_noise();
  Image decompressed = cropped(image, image.window);
  for (auto& [name, values] : decompressed.channels) std::ranges::fill(values, 0);

  const TileGrid grid(image.window, 32);
  TiledExrWriter writer(folder / "a.exr", image, 32);
  for (uint32_t step = 0; step < grid.count(); ++step) {
    const uint32_t tile = step * 5 % grid.count();
    const Bytes data = compress_exr_tile(cropped(image, grid.rect(tile)));
    writer.add(tile, data);
    decompress_exr_tile(data, grid.rect(tile), decompressed);
  }
  EXPECT_FALSE(std::filesystem::exists(folder / "a.exr"));
  writer.commit();

  const Image again = read_exr(folder / "a.exr");
  EXPECT_THAT(describe_differences(image, again), ::testing::IsEmpty());
  EXPECT_THAT(again.attributes, ::testing::IsSupersetOf(image.attributes));
  EXPECT_THAT(describe_differences(image, decompressed), ::testing::IsEmpty());
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(folder.path()), {}), 1);
}

TEST(TiledExr, ATileOfAnotherShapeIsRefused) {
  Image image = half_noise();
  const Bytes data = compress_exr_tile(cropped(image, {20, 60, 30, 70}));
  EXPECT_THROW(decompress_exr_tile(data, {20, 60, 30, 69}, image), BadInput);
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
