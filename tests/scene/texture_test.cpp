#include "scene/texture.h"

#include <gtest/gtest.h>

#include <atomic>
#include <map>
#include <thread>

#include "base/sampling/random.h"
#include "scene/page_cache.h"

namespace ferry {
namespace {

TexelQuad locate(const TextureShape& shape, Vec2f point, float footprint, Wrap u, Wrap v) {
  const TextureBinding binding{.wrap_u = u, .wrap_v = v};
  const TextureShape neighbour{kMaxTextureSide, 3};
  PerLane<const TextureShape*> shapes = {&neighbour, &shape, &shape, &shape,
                                         &shape,     &shape, &shape, &shape};
  PerLane<const TextureBinding*> bindings;
  bindings.fill(&binding);
  return locate_texels(shapes, bindings, widen(point), footprint).back();
}

struct Texture {
  Texture(uint32_t width, uint32_t height, uint64_t seed = 1)
      : shape{width, height, TexelFormat::kFloat}, image{width, height, shape.format} {
    Random random(seed);
    for (uint32_t i = 0; i < width * height; ++i) {
      image.texels.push_back(encode_texel(shape.format, {Rgb::gray(random.uniform())}));
    }
    blob = encode_texture(image);
    fingerprint = texture_fingerprint(image);
  }

  ByteView page(const TexelQuad& quad) const {
    return ByteView(blob).subspan(quad.page.offset, quad.page.bytes);
  }
  TexelPatch patch(Vec2f point, float footprint, Wrap u, Wrap v) const {
    const TexelQuad quad = locate(shape, point, footprint, u, v);
    return TexelPatch::decode(shape.format, quad, quad.read(page(quad)));
  }

  TextureShape shape;
  TexelImage image;
  Bytes blob;
  uint64_t fingerprint;
};

// As a graphics card does it: by wrapping each texel's number.
uint32_t wrap_texel(int texel, int size, Wrap wrap) {
  if (wrap == Wrap::kClamp) return std::clamp(texel, 0, size - 1);
  const int period = wrap == Wrap::kRepeat ? size : 2 * size;
  const int place = (texel % period + period) % period;
  return place < size ? place : period - 1 - place;
}

double bilinear(const TexelImage& image, double u, double v, Wrap wrap_u, Wrap wrap_v) {
  const double x = u * image.width - 0.5;
  const double y = v * image.height - 0.5;
  double sum = 0;
  for (const double column : {std::floor(x), std::floor(x) + 1}) {
    for (const double row : {std::floor(y), std::floor(y) + 1}) {
      sum += (1 - std::abs(x - column)) * (1 - std::abs(y - row)) *
             image.at(wrap_texel(static_cast<int>(column), static_cast<int>(image.width), wrap_u),
                      wrap_texel(static_cast<int>(row), static_cast<int>(image.height), wrap_v))[0];
    }
  }
  return sum;
}

class Textures : public ::testing::TestWithParam<std::pair<uint32_t, uint32_t>> {
 protected:
  const Texture texture_{GetParam().first, GetParam().second};
  const TextureShape& shape_ = texture_.shape;
  Random random_{2};
};

TEST_P(Textures, AreBilinearAcrossPagesAndEdgesInEveryWrapMode) {
  for (int number = 0; number < 20'000; ++number) {
    const auto wrap_u = static_cast<Wrap>(number % 3);
    const auto wrap_v = static_cast<Wrap>(number / 3 % 3);
    // Multiples of 1/4096 are exact in float, and fall on many an edge.
    const Vec2f p =
        Vec2f{std::floor(random_.uniform(-9000, 9000)), std::floor(random_.uniform(-9000, 9000))} *
        0x1p-12f;
    const auto expected = [&](double du, double dv) {
      return bilinear(texture_.image, p.x + du, p.y + dv, wrap_u, wrap_v);
    };
    const TexelPatch patch = texture_.patch(p, 0, wrap_u, wrap_v);
    ASSERT_NEAR(patch.value()[0], expected(0, 0), 1e-5) << p.x << ", " << p.y;

    // At a texel's centre the slopes on its two sides differ, and either will do.
    constexpr double kStep = 1e-7;
    const auto is_slope = [&](float slope, double du, double dv) {
      return min(std::abs((expected(du, dv) - expected(0, 0)) / kStep - slope),
                 std::abs((expected(0, 0) - expected(-du, -dv)) / kStep - slope)) < 1e-3;
    };
    ASSERT_TRUE(is_slope(patch.gradient(0).x, kStep, 0) && is_slope(patch.gradient(0).y, 0, kStep))
        << p.x << ", " << p.y;
  }
}

TEST_P(Textures, KeepTheirMeanAtEveryLevelInPagesThatFillTheBlob) {
  double mean = 0;
  for (const uint32_t texel : texture_.image.texels) {
    mean += decode_texel(shape_.format, texel)[0] / (shape_.width * 1.0 * shape_.height);
  }
  std::map<uint32_t, uint32_t> pages;
  for (uint32_t level = 0; level < shape_.level_count(); ++level) {
    const uint32_t width = max(shape_.width >> level, 1U);
    const uint32_t height = max(shape_.height >> level, 1U);
    const auto footprint =
        static_cast<float>(1.5 * (1 << level) / std::sqrt(shape_.width * shape_.height));
    double sum = 0;
    for (uint32_t y = 0; y < height; ++y) {
      for (uint32_t x = 0; x < width; ++x) {
        const auto across = [](uint32_t i, uint32_t n) {
          return static_cast<float>((i + 0.75) / n);
        };
        const Vec2f point = {across(x, width), across(y, height)};
        const TexelQuad quad = locate(shape_, point, footprint, Wrap::kRepeat, Wrap::kRepeat);
        ASSERT_TRUE(is_intact_page(texture_.page(quad), texture_.fingerprint, quad.page.offset));
        pages[quad.page.offset] = quad.page.bytes;
        sum += texture_.patch(point, footprint, Wrap::kRepeat, Wrap::kRepeat).value()[0];
      }
    }
    EXPECT_NEAR(sum / (width * height), mean, 1e-5) << "at level " << level;
  }
  uint32_t end = 0;
  for (const auto& [offset, bytes] : pages) ASSERT_EQ(std::exchange(end, offset + bytes), offset);
  EXPECT_EQ(end, texture_.blob.size());
}

TEST_P(Textures, StayInsideTheBlobForAnyCoordinate) {
  const std::array wild = {kInfinity, -kInfinity, std::nanf(""), 3e38f, -3e38f, -1e-30f, 1.0f};
  for (const Wrap wrap : {Wrap::kRepeat, Wrap::kClamp, Wrap::kMirror}) {
    for (const float coordinate : wild) {
      for (const float footprint : wild) {
        const TexelQuad quad = locate(shape_, {coordinate, coordinate}, footprint, wrap, wrap);
        ASSERT_LE(quad.page.offset + quad.page.bytes, texture_.blob.size());
        ASSERT_LT(quad.places()[3] * 4, quad.page.bytes - 4);
        ASSERT_TRUE(std::isfinite(quad.fraction.x + quad.fraction.y));
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(, Textures,
                         ::testing::ValuesIn(std::vector<std::pair<uint32_t, uint32_t>>{
                             {1, 1}, {3, 2}, {1, 77}, {32, 32}, {33, 31}, {128, 64}, {201, 95}}));

TEST(TexturePage, FailsItsChecksumIfChangedCutShortOrMoved) {
  const Texture texture(64, 64);
  const TexelQuad quad = locate(texture.shape, {0.7f, 0.7f}, 0, Wrap::kRepeat, Wrap::kRepeat);
  const ByteView page = texture.page(quad);
  EXPECT_FALSE(is_intact_page(page, texture.fingerprint, 0));
  EXPECT_FALSE(is_intact_page(page.first(page.size() - 4), texture.fingerprint, quad.page.offset));
  for (size_t place = 0; place < page.size(); ++place) {
    Bytes changed(page.begin(), page.end());
    changed[place] ^= 1 << place % 8;
    ASSERT_FALSE(is_intact_page(changed, texture.fingerprint, quad.page.offset));
  }
}

TEST(TexturePage, FailsItsChecksumInAnotherTexture) {
  const Texture texture(64, 64);
  const TexelQuad quad = locate(texture.shape, {0.1f, 0.1f}, 0, Wrap::kRepeat, Wrap::kRepeat);
  const auto passes_in = [&](const TexelImage& image) {
    return is_intact_page(texture.page(quad), texture_fingerprint(image), quad.page.offset);
  };
  TexelImage other = texture.image;
  EXPECT_TRUE(passes_in(other));
  other.texels.back() ^= 1;
  EXPECT_FALSE(passes_in(other));
  other = texture.image;
  other.format = TexelFormat::kSrgb8;
  EXPECT_FALSE(passes_in(other));
  EXPECT_FALSE(passes_in(Texture(128, 32).image));
}

struct Lookups {
  std::atomic<int> hits = 0;
  std::atomic<int> wrong = 0;
};

// Two textures of 16 pages each, whose pages have the same offsets.
void look_up_at_random(PageCache& cache, int count, uint64_t seed, Lookups& lookups) {
  const std::array textures = {Texture(128, 128, 1), Texture(128, 128, 2)};
  Random random(seed);
  for (int number = 0; number < count; ++number) {
    const uint32_t which = random.below(2);
    const BlobId id{which, 7};
    const TexelQuad quad = locate(textures[which].shape, {random.uniform(), random.uniform()}, 0,
                                  Wrap::kRepeat, Wrap::kRepeat);
    const ByteView page = textures[which].page(quad);
    if (Texels texels; cache.read(id, quad, texels)) {
      ++lookups.hits;
      if (texels != quad.read(page)) ++lookups.wrong;
    } else {
      cache.insert(id, quad.page.offset, page);
    }
  }
}

TEST(PageCache, MissesEachPageOnceIfAllFit) {
  PageCache cache(1000 * kMaxPageBytes);
  Lookups lookups;
  look_up_at_random(cache, 10'000, 1, lookups);
  EXPECT_EQ(lookups.hits, 10'000 - 32);
  EXPECT_EQ(lookups.wrong, 0);
  EXPECT_EQ(cache.resident_bytes(), 32 * kMaxPageBytes);
}

TEST(PageCache, KeepsAPageThatIsInUseWhileOthersPassThrough) {
  PageCache cache(20 * kMaxPageBytes);
  Bytes page(kMaxPageBytes, 1);
  cache.insert({1, 1}, 0, page);
  for (uint32_t offset = 0; offset < 1000; ++offset) {
    ASSERT_TRUE(cache.copy({1, 1}, 0, page));
    cache.insert({2, 2}, offset, page);
  }
}

TEST(PageCache, FindsAllThatItHoldsAfterEvictingAndShrinking) {
  PageCache cache(500 * kMaxPageBytes);
  const auto count_held = [&] {
    uint64_t held = 0;
    for (uint32_t offset = 0; offset < 5000; ++offset) {
      Bytes page(4);
      if (!cache.copy({1, 1}, offset, page)) continue;
      EXPECT_EQ(page[0], offset % 251);
      ++held;
    }
    return held;
  };
  for (const uint64_t slots : {500, 100, 300}) {
    cache.shrink_to(slots * kMaxPageBytes);
    EXPECT_EQ(count_held() * kMaxPageBytes, cache.resident_bytes());
    for (uint32_t offset = 0; offset < 5000; ++offset)
      cache.insert({1, 1}, offset, Bytes(4, offset % 251));
    EXPECT_EQ(count_held() * kMaxPageBytes, cache.resident_bytes());
    EXPECT_NEAR(count_held(), slots == 500 ? 490 : 95, 5);
  }
}

TEST(PageCache, NeverGivesWrongTexelsWhileThreadsEvictEachOthersPages) {
  PageCache cache(9 * kMaxPageBytes);
  Lookups lookups;
  {
    std::vector<std::jthread> threads;
    for (uint64_t seed = 0; seed < 6; ++seed) {
      threads.emplace_back([&, seed] { look_up_at_random(cache, 100'000, seed, lookups); });
    }
  }
  EXPECT_EQ(lookups.wrong, 0);
  EXPECT_GT(lookups.hits, 50'000);
  EXPECT_LE(cache.resident_bytes(), 9 * kMaxPageBytes);
}

}  // namespace
}  // namespace ferry
