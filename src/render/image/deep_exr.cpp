#include "render/image/deep_exr.h"

#include <ImfChannelList.h>
#include <ImfDeepFrameBuffer.h>
#include <ImfPartType.h>
#include <ImfStandardAttributes.h>

#include <algorithm>
#include <functional>
#include <numeric>

#include "base/error.h"
#include "render/image/exr_header.h"

namespace ferry {
namespace {

// A few rows of a deep image as OpenEXR takes them: each pixel has a count, and points at its
// samples.
class DeepRows {
 public:
  using Sample = std::array<float, kDeepValues.size()>;

  DeepRows(const PixelRect& rows, Overscan overscan)
      : box_(exr_box(rows, overscan)), counts_(rows.area()) {
    buffer_.insertSampleCountSlice(Imf::Slice::Make(Imf::UINT, counts_.data(), box_));
    for (size_t value = 0; value < kDeepValues.size(); ++value) {
      firsts_[value].resize(rows.area());
      const Imf::Slice slice =
          Imf::Slice::Make(Imf::FLOAT, firsts_[value].data(), box_, sizeof(float*));
      buffer_.insert(kDeepValues[value], Imf::DeepSlice(Imf::FLOAT, slice.base, slice.xStride,
                                                        slice.yStride, sizeof(Sample)));
    }
  }

  const Imath::Box2i& box() const { return box_; }
  const Imf::DeepFrameBuffer& buffer() const { return buffer_; }
  std::span<uint32_t> counts() { return counts_; }

  // Makes room for the samples, once the counts are set.
  void allocate() {
    // The last pixels point at the spare one if they are empty.
    samples_.resize(std::reduce(counts_.begin(), counts_.end(), size_t{1}));
    for (size_t pixel = 0, first = 0; pixel < counts_.size(); first += counts_[pixel++]) {
      for (size_t value = 0; value < kDeepValues.size(); ++value)
        firsts_[value][pixel] = &samples_[first][value];
    }
  }
  // Calls `visit(pixel, rank, value, number)` for every number of every sample.
  void for_each(const auto& visit) {
    Sample* sample = samples_.data();
    for (size_t pixel = 0; pixel < counts_.size(); ++pixel) {
      for (size_t rank = 0; rank < counts_[pixel]; ++rank, ++sample) {
        for (size_t value = 0; value < kDeepValues.size(); ++value)
          visit(pixel, rank, value, (*sample)[value]);
      }
    }
  }

 private:
  const Imath::Box2i box_;
  std::vector<uint32_t> counts_;
  std::array<std::vector<float*>, kDeepValues.size()> firsts_;
  std::vector<Sample> samples_;
  Imf::DeepFrameBuffer buffer_;
};

void for_few_rows(const PixelRect& window, const std::function<void(const PixelRect&)>& visit) {
  for (PixelRect rows = window; rows.y0 < window.y1; rows.y0 = rows.y1) {
    rows.y1 = min(rows.y0 + kDeepRowsAtOnce, window.y1);
    visit(rows);
  }
}

Imf::ChannelList deep_exr_channels() {
  Imf::ChannelList channels;
  for (const char* name : kDeepValues) channels.insert(name, Imf::Channel(Imf::FLOAT));
  return channels;
}

}  // namespace

Imf::Header deep_exr_header(const Image& image) {
  Imf::Header header = exr_headers(image, {}).front();
  header.channels() = deep_exr_channels();
  header.compression() = Imf::ZIPS_COMPRESSION;
  header.setType(Imf::DEEPSCANLINE);
  Imf::addDeepImageState(header, Imf::DIS_TIDY);
  return header;
}

bool is_like_deep_exr_header(const Imf::Header& header) {
  return header.hasType() && header.type() == Imf::DEEPSCANLINE &&
         header.channels() == deep_exr_channels() &&
         std::ranges::all_of(kDeepValues, [&](const char* name) {
           return header.channels().findChannel(name) != nullptr;  // `==` compares no names.
         });
}

void write_deep_rows(const Image& image, Imf::DeepScanLineOutputFile& file) {
  const DeepPlanes<const float> planes(
      [&](const std::string& channel) { return image.channels.at(channel).data(); });
  for_few_rows(image.window, [&](const PixelRect& rect) {
    DeepRows rows(rect, image.overscan);
    const size_t first = image.place_of(rect.x0, rect.y0);
    for (size_t pixel = 0; pixel < rect.area(); ++pixel) {
      const float count = planes.counts[first + pixel];
      if (!(count >= 0 && count <= kMostDeepSamples)) throw BadInput("a deep tile is malformed");
      rows.counts()[pixel] = static_cast<uint32_t>(count);
    }
    rows.allocate();
    rows.for_each([&](size_t pixel, size_t rank, size_t value, float& number) {
      number = planes.samples[rank][value][first + pixel];
    });
    file.setFrameBuffer(rows.buffer());
    file.writePixels(static_cast<int>(rect.height()));
  });
}

void read_deep_rows(Imf::DeepScanLineInputPart& file, Overscan overscan, Image& rows) {
  const DeepPlanes<float> planes([&](const std::string& channel) {
    return rows.channels.contains(channel) ? rows.cleared(channel, rows.window) : nullptr;
  });
  for_few_rows(rows.window, [&](const PixelRect& rect) {
    DeepRows some(rect, overscan);
    file.setFrameBuffer(some.buffer());
    file.readPixelSampleCounts(some.box().min.y, some.box().max.y);
    if (std::ranges::max(some.counts()) > kMostDeepSamples)
      throw BadInput("it has deep pixels with more than {} samples", kMostDeepSamples);
    some.allocate();
    file.readPixels(some.box().min.y, some.box().max.y);

    const size_t first = rows.place_of(rect.x0, rect.y0);
    for (size_t pixel = 0; pixel < rect.area() && planes.counts != nullptr; ++pixel)
      planes.counts[first + pixel] = static_cast<float>(some.counts()[pixel]);
    some.for_each([&](size_t pixel, size_t rank, size_t value, float number) {
      if (float* plane = planes.samples[rank][value]) plane[first + pixel] = number;
    });
  });
}

}  // namespace ferry
