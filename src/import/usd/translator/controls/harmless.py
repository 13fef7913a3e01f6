"""The controls that change no picture, whatever their value.

They name things, repeat what USD's own attributes say, wait for a switch that is refused, or set how hard a renderer works
and which corners it cuts. A control that turns something off at some value does not belong here, but in idle.py.

A `*` stands for any text. It is only for a family in which no member can be a switch, such as the options of a log.
"""

import fnmatch
import re

OF_ANY_PRIM = {
    "": "*:indices *:idFrom *:lightGroup *:lightgroup *:lpetag *:label *:samplingmode",
    "arnold:": """
        id name dcc_name toon_id node_entry aov_indirect motion_start motion_end transform_type opaque
        subdiv_adaptive_error subdiv_adaptive_metric subdiv_adaptive_space subdiv_frustum_culling subdiv_frustum_ignore
        subdiv_frustum_padding subdiv_smooth_derivs subdiv_uv_smoothing disp_padding disp_autobump autobump_visibility*
        light_group shadow_group trace_sets ray_bias step_scale volume_padding compress grids velocity_outlier_threshold
        resolution portal_mode aperture_rotation aperture_blade_curvature radial_distortion_type rolling_shutter_duration
        sampling_mode crypto_*
    """,
    "ri:": """
        *:fixedSampleCount *:importanceMultiplier *:thinShadow *:cheapCausticsExcludeGroup light:traceLightPaths trace:lightPaths
        light:emissionFocusNormalize light:emissionFocusTint light:msApproxBleed light:msApproxContribution *[cC]oordinateSystem*
    """,
    "ri:attributes:": """
        user:* identifier:* grouping:* dice:* displacementbound:* derivatives:* stitchbound:* procedural:* trimcurve:*
        cull:backfacing cull:hidden shade:minsamples shade:relativepixelvariance shade:shadingrate
        polygon:concave polygon:smoothdisplacement trace:autobias trace:bias trace:decimationrate trace:sssautobias trace:sssbias
        volume:dsminmax volume:dsvelocity volume:aggregate volume:aggregaterespectvisibility volume:temporalmethod
        lighting:cacheclusters curve:opacitysamples Ri:ShadingRate Ri:GeometricApproximation* Ri:RelativePixelVariance
    """,
    "karma:light:": "misbias portalmisbias equiangular hdri_max_isize illumbackground category",
    "karma:camera:": "lensshader lensshadervop material:binding",  # They wait for `use_lensshader`.
    "karma:object:": """
        diffusequality reflectquality refractquality sssquality volumequality volumevblurlatticequality lightsource_samplingquality
        dicingquality dicingdepth dicingdepthmin dicingdepthmax dicingpredisplace dicingzimportance varianceaa_*
        causticsenable causticsroughnessclamp fakecausticsbsdfenable volumesteprate volumeshadowsteprate volumefilter volumefilterwidth
        volumevblurmode volumesamplingchannel volumeuniformsamples limitcomponents thinwallatrefractlimit
        internalreflectenable lightsubset smoothp bumpshadowterminator blurstyle treat_as_lightsource portaldomelights stencilthresh
        tracesets custom_tracesets baker_* outline_* hdrprimid
    """,
    "cycles:": """
        *:pass_id *:asset_name *:random_id *:use_mis *:use_multiple_importance_sampling *:map_resolution *dicing_rate *max_level
        *:shadow_terminator_* *:use_caustics *:is_caustics_caster *:is_caustics_receiver
    """,
    "moonray:": "mesh_resolution adaptive_error ray_epsilon shadow_ray_epsilon",
    "omni:rtx:": "usdluxVersion enableShadowTerminatorFix autoExposure:[!e]* autoExposure:exposure*",
}

# The shot's own depths, samples, clamp, seed and colour space are read from some of these: see ../shot/settings.py.
OF_SETTINGS = {
    "": "*[sS]eed *[cC]lamp* *[tT]hreads *[bB]ucket* *[dD]enois* *[aA]daptive* *[tT]hreshold *[pP]rogressive* *[cC]ryptomatte*",
    "arnold:": """
        AA_samples AA_samples_max GI_*_depth light_samples abort_on_* gpu_* log:* profile:* report:* stats:* error_color_* *_searchpath
        render_device render_device_fallback manual_device_selection skip_license_check parallel_node_init thread_priority
        texture_accept_unmipped texture_accept_untiled texture_auto_generate_tx texture_auto_tx_path texture_automip texture_autotile
        texture_conservative_lookups texture_failure_retries texture_max_memory_MB texture_max_open_files texture_max_sharpen
        texture_per_file_stats texture_use_existing_tx texture_diffuse_blur texture_specular_blur
        enable_dependency_graph enable_procedural_cache enable_fast_* enable_new_* enable_deprecated_hair_absorption
        procedural_auto_instancing procedural_instancing_optimization subdiv_dicing_camera indirect_specular_blur sss_use_autobump
        nan_* stochastic_volume_interpolation osl_includepath color_manager color_manager:* color_space color_space_linear
        color_space_narrow aov_shaders* outputs light_path_expressions filename frame fps reference_time meters_per_unit
        scene_units_name xres yres camera imager_overhead_target_percent viewport_rendering usd_override_double_sided
        curved_motionblur fis_filter fis_filter_width ignore_operators ignore_imagers ignore_atmosphere
        driver driver*:name driver*:filename driver*:compression driver*:quality driver*:tiled driver*:append driver*:color_space
        driver*:*half_precision driver*:*_tolerance driver*:autocrop driver*:multipart driver*:preserve_layer_name driver*:dither
        driver*:custom_attributes driver*:format driver*:output_padded driver*:skip_alpha driver*:unpremult_alpha
        driver*:subpixel_merge driver*:use_RGB_opacity
    """,
    "ri:": """
        limits:* lpe:* osl:* searchpath:* statistics:* stats:* checkpoint:* dice:* deep:* user:* stitch:* ribparse:* xpu:*
        displayDriver:* displayChannel:* productType productName frame variant integrator:Pxr* xpuvariant xpudevices
        hider:minsamples hider:maxsamples hider:minextrasamples hider:incremental hider:jitter hider:darkfalloff hider:decidither
        hider:exposurebracket hider:pixelfiltermode hider:sampleoffset hider:samplestride hider:bluenoise hider:adaptall hider:geomShadowTermBias
        shade:debug shade:incorrectCurveBias shade:incorrectPointOpacityCalculation shade:roughnessmollification shade:shadowBumpTerminator
        shade:subsurfaceTypeDefaultFromVersion24 shade:chiangCompatibilityVersion shade:shadowoffset trace:maxdepth trace:worldoffset trace:worldorigin trace:bvhcompression
        lighting:minimumestimate lighting:selectionlearningscheme volume:aggregatespace Ri:Frame Ri:PixelVariance Ri:PixelFilter* Ri:Format*
        Ri:Shutter
    """,
    "karma:": "hydra:* product:* plane:*",
    "karma:global:": """
        samplesperpixel pathtracedsamples abort* cacheratio cachesize usecacheratio ipr_* guiding_* dcm_* head_* bake_*
        dicingcamera dicingqualityscale offscreenquality light_sampling_mode light_sampling_quality screendoorlimit
        *components colorlimit* pixelfilter* pixeloracle
        convergence_mode russianroulette_cutoff constrainmaxrough raybias autoraybias engine xpu* imagemode mtlx_imagewidth overrideobject
        rendercamera background_iprfilter use_background bgoccludeshadow autoheadlight globalaovmaterial outline_[!e]*
    """,
    "moonray:sceneVariable:": "pixel_samples light_samples bsdf_samples bssrdf_samples sampling_mode light_sampling_* deep_*",
    "cycles:": "samples *:aa_samples *:sampling_pattern *:min_bounce *:transparent_min_bounce *:max_volume_bounce *:caustics_*",
    # Omniverse saves the whole state of its viewport, in hundreds of settings. Those that add an effect are in idle.py.
    "omni:rtx:": "*",
}


def _pattern(names: dict[str, str]) -> re.Pattern[str]:
    """From lists of names, by their prefix."""
    return re.compile("|".join(fnmatch.translate(prefix + name) for prefix, text in names.items() for name in text.split()))


ANYWHERE, IN_SETTINGS = _pattern(OF_ANY_PRIM), _pattern(OF_SETTINGS)
