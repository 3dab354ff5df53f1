// The pages load uPlot by a script tag.
declare const uPlot: typeof import("uplot");
