// The ways in which CommonJS asks whether this is the file that was run.

module.exports = [require.main === module, process.argv[1] === __filename];
