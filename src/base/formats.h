#pragma once

#include <string_view>

// The tag of each kind of structured blob (sections.h). Its digit must change with the layout, or
// with what the layout means, but not for a new optional section (docs/formats.md). The kernel
// probe hashes every tag, so two versions that differ in one never share a farm.
namespace ferry {

// The blobs of a scene.
inline constexpr std::string_view kIndexTag = "FerryIx7";
inline constexpr std::string_view kRegionTag = "FerryRg5";
inline constexpr std::string_view kMaskTag = "FerryMk3";
inline constexpr std::string_view kImageTag = "FerryIm1";

// What a client and a worker exchange in a bake. Only a client with the same can push a source.
inline constexpr std::string_view kChunkTag = "FerryScA";
inline constexpr std::string_view kPartTag = "FerryPt5";

// What the readers of a source keep, and tell each other.
inline constexpr std::string_view kSurveyTag = "FerrySv6";
inline constexpr std::string_view kTallyTag = "FerryTa3";
inline constexpr std::string_view kBundleTag = "FerryBu2";
inline constexpr std::string_view kSampleTag = "FerrySa1";
inline constexpr std::string_view kSumsTag = "FerrySu4";
inline constexpr std::string_view kImageSummaryTag = "FerryIs1";
inline constexpr std::string_view kOrdersTag = "FerryRo1";
inline constexpr std::string_view kDeliveredTag = "FerryRd1";
inline constexpr std::string_view kReaderTag = "FerryHb2";

inline constexpr std::string_view kFormatTags[] = {
    kIndexTag,        kRegionTag, kMaskTag,      kImageTag,  kChunkTag,
    kPartTag,         kSurveyTag, kBundleTag,    kSampleTag, kSumsTag,
    kImageSummaryTag, kOrdersTag, kDeliveredTag, kReaderTag, kTallyTag};

}  // namespace ferry
